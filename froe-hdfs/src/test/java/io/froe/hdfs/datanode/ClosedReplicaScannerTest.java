package io.froe.hdfs.datanode;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import io.froe.hdfs.config.HdfsDaemonSettings;
import io.froe.protocol.DiskStatus;
import io.froe.runtime.Settings;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.hadoop.hdfs.server.datanode.BlockMetadataHeader;
import org.apache.hadoop.hdfs.server.datanode.FinalizedReplica;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInfo;
import org.apache.hadoop.hdfs.server.datanode.ReplicaNotFoundException;
import org.apache.hadoop.util.DataChecksum;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClosedReplicaScannerTest implements ClosedReplicaScanner.Dataset {
  private static final int TWO_PART_LENGTH = ClosedReplicaReader.MAX_PART_LENGTH + 700;

  @TempDir private Path directory;
  private final List<ReplicaInfo> replicas = new ArrayList<>();
  private final List<ReplicaInfo> reportedReplicas = new ArrayList<>();
  private Instant now = Instant.parse("2026-01-01T00:00:00Z");
  private ClosedReplicaScanner scanner = createScanner("1GB");
  private int failureCount;
  private int failingReplicaIndex = -1;

  enum Damage {
    FIRST_BYTE,
    MIDDLE_BYTE,
    LAST_BYTE,
    TRUNCATION,
    MISSING_FILE,
    READ_ERROR
  }

  @ParameterizedTest
  @EnumSource
  void reportsDamageWithinThePeriodAndInEachLaterRound(Damage damage) throws IOException {
    createReplica(TWO_PART_LENGTH);
    ReplicaInfo replica = createReplica(TWO_PART_LENGTH);
    Path file = Path.of(replica.getBlockURI());
    switch (damage) {
      case FIRST_BYTE -> invertByte(file, 0);
      case MIDDLE_BYTE -> invertByte(file, 3_000_000);
      case LAST_BYTE -> invertByte(file, TWO_PART_LENGTH - 1);
      case TRUNCATION -> Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 4096));
      case MISSING_FILE -> Files.delete(file);
      case READ_ERROR -> {
        Files.delete(file);
        Files.createDirectory(file);
      }
    }

    runRoundAfter(Duration.ofHours(160));
    runRoundAfter(Duration.ofHours(1));

    assertThat(reportedReplicas).containsExactly(replica, replica);
    assertThat(getMaxAge()).hasHours(161);
  }

  @Test
  void reportsEveryDamagedByteOfAChecksumFile() throws IOException {
    for (int offset = 0; offset < BlockMetadataHeader.getHeaderSize() + 8; offset++) {
      invertByte(Path.of(createReplica(1024).getMetadataURI()), offset);
    }
    Path untypedFile = Path.of(createReplica(1024).getMetadataURI());
    byte[] bytes = Files.readAllBytes(untypedFile);
    bytes[2] = DataChecksum.CHECKSUM_NULL;
    Files.write(untypedFile, bytes);

    runRoundAfter(Duration.ofDays(7));

    assertThat(reportedReplicas).containsExactlyInAnyOrderElementsOf(replicas);
  }

  @Test
  void keepsItsScheduleThroughARestart() throws IOException {
    ReplicaInfo replica = createReplica(100);
    runRoundAfter(Duration.ofDays(7));
    assertThat(getMaxAge()).isZero();
    invertByte(Path.of(replica.getBlockURI()), 0);

    scanner = createScanner("1GB");
    runRoundAfter(Duration.ofDays(6));
    assertThat(getMaxAge()).hasDays(6);
    assertThat(reportedReplicas).isEmpty();
    runRoundAfter(Duration.ofHours(12));
    assertThat(reportedReplicas).containsExactly(replica);
  }

  @Test
  void verifiesAtOnceAfterTheClockHasSteppedBack() throws IOException {
    ReplicaInfo replica = createReplica(100);
    invertByte(Path.of(replica.getBlockURI()), 0);

    runRoundAfter(Duration.ofDays(-365));

    assertThat(reportedReplicas).containsExactly(replica);
  }

  @Test
  void readsNoFasterThanItsRate() throws IOException {
    for (int index = 0; index < 5; index++) {
      createReplica(100 << 10);
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    scanner = createScanner("2000KB");

    runRoundAfter(Duration.ofDays(7));

    assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofMillis(199));
  }

  @Test
  void countsRequestedPartsOnlyIfTheyCoverTheReplica() throws IOException {
    ReplicaInfo replica = createReplica(1024);
    runRoundAfter(Duration.ofDays(1));

    assertThat(scanner.verifyPart(replica, 512, 512)).isTrue();
    assertThat(scanner.verifyPart(replica, 0, 512)).isTrue();
    assertThat(getMaxAge()).hasDays(1);
    assertThat(scanner.verifyPart(replica, 512, 512)).isTrue();
    assertThat(getMaxAge()).isZero();
  }

  @Test
  void doesNotCountADeletionAsDamage() throws IOException {
    ReplicaInfo replica = createReplica(512);
    replicas.clear();
    Files.delete(Path.of(replica.getBlockURI()));

    assertThatThrownBy(() -> scanner.verifyPart(replica, 0, 512))
        .isInstanceOf(ReplicaNotFoundException.class);
  }

  /** A DataNode that shuts down interrupts its RPC handlers, and still sends their responses. */
  @Test
  void doesNotCountAnInterruptAsDamage() throws IOException {
    ReplicaInfo replica = createReplica(512);
    assertThat(scanner.verifyPart(replica, 0, 512)).isTrue();

    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> scanner.verifyPart(replica, 0, 512))
          .isInstanceOf(ClosedByInterruptException.class);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  @Test
  void continuesAfterARuntimeException() throws IOException {
    invertByte(Path.of(createReplica(100).getBlockURI()), 0);
    invertByte(Path.of(createReplica(100).getBlockURI()), 0);
    failureCount = 2;

    runRoundAfter(Duration.ofDays(7));
    runRoundAfter(Duration.ZERO);
    failingReplicaIndex = 0;
    runRoundAfter(Duration.ZERO);

    assertThat(reportedReplicas).containsExactly(replicas.get(1));
  }

  @Override
  public List<ReplicaInfo> listReplicas() {
    checkState(failureCount-- <= 0, "injected failure of the listing");
    return replicas;
  }

  @Override
  public boolean isCurrent(ReplicaInfo replica) {
    return replicas.contains(replica);
  }

  @Override
  public void reportCorruption(ReplicaInfo replica) {
    checkState(replicas.indexOf(replica) != failingReplicaIndex, "injected failure of a report");
    reportedReplicas.add(replica);
  }

  private ClosedReplicaScanner createScanner(String rate) {
    return new ClosedReplicaScanner(
        this, () -> now, Settings.DEFAULTS.withValue(HdfsDaemonSettings.VERIFICATION_RATE, rate));
  }

  private void runRoundAfter(Duration delay) {
    now = now.plus(delay);
    scanner.verifyDueReplicas();
  }

  private Duration getMaxAge() {
    DiskStatus.Builder status = DiskStatus.newBuilder();
    scanner.addVerificationAge(status);
    return Duration.ofMillis(status.getVerificationAgeMillis());
  }

  private ReplicaInfo createReplica(int length) throws IOException {
    ReplicaInfo replica =
        new FinalizedReplica(replicas.size(), length, 1, null, directory.toFile());
    byte[] data = new byte[length];
    new Random(length).nextBytes(data);
    DataChecksum checksum = DataChecksum.newDataChecksum(DataChecksum.Type.CRC32C, 512);
    byte[] sums = new byte[checksum.getChecksumSize(length)];
    checksum.calculateChunkedSums(data, 0, length, sums, 0);
    Files.write(Path.of(replica.getBlockURI()), data);
    Path metadataFile = Path.of(replica.getMetadataURI());
    try (DataOutputStream metadata = new DataOutputStream(Files.newOutputStream(metadataFile))) {
      BlockMetadataHeader.writeHeader(metadata, checksum);
      metadata.write(sums);
    }
    Files.setLastModifiedTime(metadataFile, FileTime.from(now));
    replicas.add(replica);
    return replica;
  }

  private static void invertByte(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] = (byte) ~bytes[offset];
    Files.write(file, bytes);
  }
}
