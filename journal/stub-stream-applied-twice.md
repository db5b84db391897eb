# The stub repeated the calls of an ApplyStream

An independent tester (a model) found it. A call without `request_id` on `Intent().ApplyStream` was applied at two versions when the leader's responses were delayed.

The stubs' transport treated the stream like a read: it buffered the whole request, and sent it to the next controller after a failure. The stream now goes to one controller, while the caller writes it.

Test: `TestStubStreamIsAnsweredWhileOpenAndIsNotRepeated`.
