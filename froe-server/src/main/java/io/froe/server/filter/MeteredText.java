package io.froe.server.filter;

/** Charges each character that a matcher reads, which is the only way to stop RE2/J in a match. */
record MeteredText(String text, FilterMeter meter, int stepsPerCharacter) implements CharSequence {
  @Override
  public int length() {
    return text.length();
  }

  @Override
  public char charAt(int index) {
    meter.consumeSteps(stepsPerCharacter);
    return text.charAt(index);
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return text.substring(start, end);
  }

  @Override
  public String toString() {
    return text;
  }
}
