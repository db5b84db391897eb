# Ten times Nalora

## Question for separate machines

`b605e35` missed every target at 40,000 agents and 20,000 changes/s. Does the present code meet them, where does the time go, and how few controllers serve it? One machine cannot run 45 replicas of 5 GiB that each execute every change.
