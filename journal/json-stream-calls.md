# An invalid JSON call fails alone

**Found** by an independent tester (a model).

**Symptom.** In a JSON `ApplyStream`, one call with an unknown or blank field ended the stream, and no call of its message got a result.

**Cause.** The codec checked the whole message, so the error was one of `Receive`.

**Fix.** The codec decodes each call by itself. For one that fails it keeps the `call_id`, and passes the error to the handler in an unknown field of the call, which the handler already rejected. Malformed JSON or an invalid `call_id` still ends the stream, because no result could name the call.

**Test.** `TestInvalidJSONCallFailsAlone`. The cost is one more pass over a JSON message; it was not measured.
