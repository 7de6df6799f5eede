# redis-py hid the code of a pipeline's error

**Who found it.** A model-labelled tester of the clients.

**How it showed.** The tester suspected it from redis-py's source. A pipeline's error started with `Command # 1`, so `is_retryable` took `UNKNOWN`
for a final answer.

**Cause.** redis-py puts its note before the node's message.

**Fix.** The example's `Pipeline` puts the command's number after the message.

**Cost.** The message no longer quotes the command.

**Tests.** `test_redis_py_pipeline_error_starts_with_its_code`.
