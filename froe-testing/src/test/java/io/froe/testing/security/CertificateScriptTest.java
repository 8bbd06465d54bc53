package io.froe.testing.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.testing.cluster.TestClusters;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
final class CertificateScriptTest {
  @Test
  void addsTheNamesOfALoadBalancer(@TempDir Path directory) throws Exception {
    TestClusters.createNodeCertificate(directory, "froe.example.com", "127.0.0.2");

    try (InputStream input = Files.newInputStream(directory.resolve("127.0.0.1.pem"))) {
      X509Certificate certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      assertThat(certificate.getSubjectAlternativeNames().stream().map(name -> "" + name.get(1)))
          .containsExactly("127.0.0.1", "froe.example.com", "127.0.0.2");
    }
  }
}
