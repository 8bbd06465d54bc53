package io.froe.bench.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.bench.recovery.RecoveryResult.Sample;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

class RecoveryChartTest {
  private static final List<Sample> SAMPLES =
      List.of(
          new Sample(-1, 10_000, 10_000, 10, 1, 1),
          new Sample(0, 10_000, 0, 100, 1, 0),
          new Sample(1, 10_000, 1_000_000, 10, 1, 1000));

  @Test
  void drawsAnOutageAsZeroThroughputAndAGapInLatency() throws Exception {
    NodeList paths = parseChart("froe").getElementsByTagName("path");

    List<String> series =
        IntStream.range(0, paths.getLength())
            .mapToObj(index -> (Element) paths.item(index))
            .filter(path -> path.hasAttribute("fill"))
            .map(path -> path.getAttribute("d"))
            .toList();
    assertThat(series)
        .hasSize(4)
        .startsWith("M70.0 120.0L435.0 180.0L800.0 60.0", "M70.0 350.0M800.0 278.0");
  }

  @Test
  void keepsMarkupInTheSystemNameAsText() throws Exception {
    assertThat(parseChart("<a>&").getElementsByTagName("text").item(0).getTextContent())
        .isEqualTo("<a>&: healed in 1.5 s");
  }

  private static Document parseChart(String system) throws Exception {
    String image = RecoveryChart.drawChart(List.of(new RecoveryChart.Run(system, 1.5, SAMPLES)));
    return DocumentBuilderFactory.newInstance()
        .newDocumentBuilder()
        .parse(new ByteArrayInputStream(image.getBytes(UTF_8)));
  }
}
