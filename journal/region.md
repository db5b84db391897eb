# A region, and the loss of a zone

## Question for separate machines

Do 160 controller vCPUs serve 20,000 agents with tenants of 50,000 ports, through the loss of a zone, and where does the time go? One machine cannot answer that: the switches' tables take about 800 GB.
