# A new client reported no majority beside a distant one

An independent tester (a model) found it. With one follower near the client and cut off from its peers, and the others 150 ms away, 30 of 30 commands were refused.

The first call starts 250 ms after a degraded controller has answered, and its refusal ended the call although the other endpoints were still connecting.

The call now waits for them until the client is 0.8 s old. A first attempt waited for the whole connection timeout, which would have broken the promise of a refusal within 1 s when the other controllers are silent. It costs a new client up to 0.55 s more for such a refusal. A majority whose connections take longer than 0.8 s is still missed by a new client's first calls.

`backup` still failed after that: a stream's refusal has the HTTP status 200, and was taken for an answer. The stubs now look at a streaming read's first envelope.

Test: `TestRefusalIsNotFinalWhileAnotherControllerIsConnecting`.
