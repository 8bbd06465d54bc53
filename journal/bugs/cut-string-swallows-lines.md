# A line that was cut inside a string took the following lines with it

**Found by.** A reading of the collectors, confirmed by a test.

**Symptom.** After `m f="a`, all lines up to the next string that starts with a space or a comma were dropped. The response counted one rejected line.

**Cause.** Strings may contain line breaks, so the opening quote of the later string closed the cut one. The parser found the error only after that, and continued from there.

**Fix.** If a line is invalid, and the quote that ended its last string of several lines can also open a field's string, the line ends at that string's first line break. Valid lines are read as before.

**Test.** `LineProtocolParserTest.anUnterminatedStringDoesNotEndAtTheOpeningQuoteOfALaterLine`.

**Cost.** In an invalid line, a real string of several lines that ends with `=` and precedes another string can now be read as lines.
