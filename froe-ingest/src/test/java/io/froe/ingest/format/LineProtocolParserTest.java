package io.froe.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LineProtocolParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      cpu,b=2,a=1 idle=1.5 2999          | cpu_idle[b:2, a:1] 1.5 @2
      cpu   idle=-.5E+1                  | cpu_idle[] -5.0 @7
      cpu idle=-0                        | cpu_idle[] -0.0 @7
      a=b\\,\\ c,k\\==\\ é\\d f\\,=T         | a=b, c_f,[k=: é\\d] 1.0 @7
      m\\",k\\"=a=b f\\"=1                | m"_f"[k\\":a=b] 1.0 @7
          m f=false                          | m_f[] 0.0 @7
      m f=-9223372036854775808i          | m_f[] -9223372036854775808i @7
      m f=18446744073709551615u          | m_f[] 18446744073709551615u @7
      m f="a, b=\\"\\n\\\\"                  | m_f[] <a, b="\\n\\> @7
      m                                  | !1: expected a field at the end of the line
      m 12                               | !1: expected a field as KEY=VALUE at '12'
      ,a=b f=1                           | !1: expected a measurement at ',a=b f=1'
      m,a= f=1                           | !1: expected a tag value at ' f=1'
      m g=1,f=                           | !1: expected a value at the end of the line
      m f=NaN                            | !1: expected a number, a boolean or a quoted string at 'NaN'
      m f=1d                             | !1: expected a number, a boolean or a quoted string at '1d'
      m f=1.2.3                          | !1: invalid number at '1.2.3'
      m f=1e999                          | !1: the number is out of range at '1e999'
      m f=9223372036854775808i           | !1: the integer is out of range at '9223372036854775808i'
      m f=18446744073709551616u          | !1: the integer is out of range at '18446744073709551616u'
      m f=-1u                            | !1: expected an integer at '-1u'
      m f=1 1.5                          | !1: invalid timestamp: expected an integer at '1.5'
      m f=1 1 2                          | !1: unexpected text after the timestamp at '2'
      """)
  void parsesOneLine(String line, String expected) {
    assertThat(parseText(line)).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "'', 2",
    "n, 2",
    "ns, 2",
    "u, 2000",
    "us, 2000",
    "ms, 2000000",
    "s, 2000000000",
    "m, 120000000000",
    "h, 7200000000000"
  })
  void convertsEachPrecision(String name, long expectedMicros) {
    assertThat(Precision.parseName(name).convertToMicros(2000)).isEqualTo(expectedMicros);
  }

  @Test
  void skipsCommentsAndCountsPhysicalLines() {
    assertThat(parseText("\uFEFF# a=\"\r\n\r\n\t m f=1\r\nm f=\"a\nb\" 1000 \r\nx\r\n"))
        .containsExactly(
            "m_f[] 1.0 @7", "m_f[] <a\nb> @1", "!6: expected a field at the end of the line");
  }

  @Test
  void anUnterminatedStringCostsOnlyItsLine() {
    assertThat(parseText("m f=\"a\nm f=2\nm f=\"c\""))
        .containsExactly(
            "!1: a string does not end with a quote at '\"a'", "m_f[] 2.0 @7", "m_f[] <c> @7");
  }

  @Test
  void anUnterminatedStringDoesNotEndAtTheOpeningQuoteOfALaterLine() {
    assertThat(parseText("m f=\"a\nm f=2\nm f=\" c\"\nm,a f=\"d\nm f=3\nm f=\",e\"\nx"))
        .map(event -> event.replaceFirst(": .*", ""))
        .containsExactly(
            "!1", "m_f[] 2.0 @7", "m_f[] < c> @7", "!4", "m_f[] 3.0 @7", "m_f[] <,e> @7", "!7");
  }

  @Test
  void aStringOfAnInvalidLineIsNeverReadAsLines() {
    assertThat(parseText("m,a f=\"x\ninner f=1\n\"\nm f=2")).hasSize(2).endsWith("m_f[] 2.0 @7");
  }

  @Test
  void returnsRandomPointsExactly() {
    Random random = new Random(1);
    StringBuilder body = new StringBuilder();
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      List<String> names = Stream.generate(() -> createText(random, "ab ,=\"é#")).limit(4).toList();
      Object[] escaped = names.stream().map(name -> name.replaceAll("[ ,=]", "\\\\$0")).toArray();
      double number =
          Double.longBitsToDouble(random.nextLong() & ~(1L << (52 + random.nextInt(11))));
      long integer = random.nextLong();
      String text = createText(random, "a \n\\\",=");
      body.append("%s,%s=%s %s=".formatted(escaped))
          .append(
              "%s,i=%di,t=\"%s\" %d000\n"
                  .formatted(number, integer, text.replaceAll("[\\\\\"]", "\\\\$0"), index));
      String labels = "[" + names.get(1) + ":" + names.get(2) + "] ";
      for (String field :
          List.of(
              names.get(3) + labels + number,
              "i" + labels + integer + "i",
              "t" + labels + "<" + text + ">")) {
        expected.add(names.get(0) + "_" + field + " @" + index);
      }
    }
    assertThat(parseText(body.toString())).isEqualTo(expected);
  }

  @Test
  void aCorruptLineNeverAffectsItsNeighbors() {
    Random random = new Random(2);
    byte[] line = "m\\ 1,a=b\\,,c=d f=1.5e3,g=-2i,h=3u,i=\"x\\\"y\",j=true 1000".getBytes(UTF_8);
    for (int index = 0; index < 50_000; index++) {
      byte[] corrupt = Mutations.mutateBytes(line, random);
      List<String> events =
          parseBytes(Bytes.concat("a f=1\n".getBytes(UTF_8), corrupt, "\nz f=2".getBytes(UTF_8)));
      assertThat(events)
          .startsWith("a_f[] 1.0 @7")
          .endsWith("z_f[] 2.0 @7")
          .hasSize(2 + parseBytes(corrupt).size());
    }
  }

  private static String createText(Random random, String alphabet) {
    StringBuilder text = new StringBuilder("x");
    random
        .ints(random.nextInt(6), 0, alphabet.length())
        .forEach(index -> text.append(alphabet.charAt(index)));
    return text.toString();
  }

  private static List<String> parseText(String text) {
    return parseBytes(text.getBytes(UTF_8));
  }

  private static List<String> parseBytes(byte[] body) {
    RecordingSink sink = new RecordingSink();
    LineProtocolParser.parseLines(
        body, body.length, Precision.parseName(""), /* defaultMicros= */ () -> 7, sink);
    return sink.events;
  }
}
