# SQL functions allocated their results before they reserved them

**Found by.** A review, for casts and `TO_HEX`. A test of every function with a text argument found the others.

**Symptom.** Casts of strings and bytes, `SAFE_CONVERT_BYTES_TO_STRING`, `FROM_HEX`, `FROM_BASE64`, `TRIM`, `SUBSTR`, `TIMESTAMP` and the error for an unknown time zone allocated up to six times their argument, garbage included, without a reservation. `LOWER`, `UPPER` and `JSON_VALUE` reserved too little. No server was seen to exit.

**Cause.** `ExpressionCompiler` counts a result after the call, and nothing counted the buffers of a conversion.

**Fix.** Such a function first reserves four bytes for each character. Its result is then counted within that reservation. A time zone of over 100 characters is refused before the JDK copies it.

**Test.** `FunctionMemoryTest` compares the thread's allocations with the reservation. `MemoryLimitsIT` sends each kind of request, and queries at their limits, to heaps of 256 MB.

**Cost.** Reasoned: a cast of bytes to a string needs five times the value instead of three, so the largest such value is 40% smaller.
