package io.froe.testing.filestore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaCount;
import io.froe.runtime.filestore.ReplicaReport;
import io.froe.runtime.filestore.WritableFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** What Froe relies on in a file store. The simulated store and HDFS must both pass. */
abstract class FileStoreContract {
  private static final long MAX_LENGTH = 1 << 20;

  private FileStore store;
  private String directory;
  private String path;

  abstract FileStore getStore();

  abstract Environment getEnvironment();

  @BeforeEach
  void createDirectory(TestInfo test) throws IOException {
    store = getStore();
    directory = "/contract/" + test.getTestMethod().orElseThrow().getName();
    path = directory + "/file";
    store.createDirectories(directory);
  }

  static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  @Test
  void readsAClosedFileAtAnyPositionFromEachReplica() throws IOException {
    byte[] bytes = createBytes(2_500_001);
    WritableFile output = store.createDataFile(path);
    output.write(bytes, 0, 7);
    output.write(bytes, 7, bytes.length - 7);
    output.close();

    assertThat(store.isFileClosed(path)).isTrue();
    try (ReadableFile file = store.openFile(path)) {
      assertThat(file.getLength()).isEqualTo(bytes.length);
      byte[] actual = new byte[bytes.length];
      file.readFully(0, actual, 0, actual.length);
      assertThat(actual).isEqualTo(bytes);
      waitForThreeReplicas(path);
    }
    try (ReadableFile file = store.openFile(path)) {
      for (int replicaIndex = 0; replicaIndex < 3; replicaIndex++) {
        byte[] part = new byte[1003];
        file.readFullyFromReplica(replicaIndex, 777, part, 3, 1000);
        assertThat(Arrays.copyOfRange(part, 3, 1003))
            .isEqualTo(Arrays.copyOfRange(bytes, 777, 1777));
      }
      assertThat(file.findLongestReplicaLength()).isEqualTo(bytes.length);
      assertThatThrownBy(() -> file.readFully(bytes.length - 1, new byte[2], 0, 2))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void closesAnEmptyFile() throws IOException {
    store.createDataFile(path).close();

    assertThat(store.isFileClosed(path)).isTrue();
    assertThat(readFile(path)).isEmpty();
  }

  @Test
  void listsEntriesInNameOrder() throws IOException {
    writeLogFile(directory + "/b", 512).close();
    store.createDirectories(directory + "/a/nested");
    store.createDirectories(directory + "/a");

    assertThat(store.listDirectory(directory))
        .containsExactly(new FileEntry("a", true, 0), new FileEntry("b", false, 512));
  }

  @Test
  void listsOnlyClosedFiles() throws IOException {
    writeLogFile(directory + "/closed", 512).close();
    store.createDataFile(directory + "/closed-empty").close();
    store.createDirectories(directory + "/directory");
    WritableFile open = writeLogFile(directory + "/open", 512);
    WritableFile openEmpty = store.createLogFile(directory + "/open-empty", 512, Set.of());

    assertThat(store.listClosedFiles(directory)).containsExactly("closed", "closed-empty");
    open.close();
    openEmpty.close();
    assertThat(store.listClosedFiles(directory)).hasSize(4);
  }

  @Test
  void reportsMissingPathsDefinitely() throws IOException {
    assertThat(store.exists(path)).isFalse();
    assertThat(store.confirmExists(path)).isFalse();
    assertThat(store.confirmExists(directory)).isTrue();
    store.delete(path);
    assertThatThrownBy(() -> store.openFile(path)).isInstanceOf(FileNotFoundException.class);
    assertThatThrownBy(() -> store.listDirectory(path)).isInstanceOf(FileNotFoundException.class);
    assertThatThrownBy(() -> store.listClosedFiles(path)).isInstanceOf(FileNotFoundException.class);
    assertThatThrownBy(() -> store.isFileClosed(path)).isInstanceOf(FileNotFoundException.class);
    assertThatThrownBy(() -> store.getReplicaHosts(path)).isInstanceOf(FileNotFoundException.class);
    assertThatThrownBy(() -> store.rename(path, path + "2"))
        .isInstanceOf(FileNotFoundException.class);
  }

  @Test
  void neverCreatesAParentOrReplacesAFile() throws IOException {
    assertThatThrownBy(() -> writeLogFile(path + "/child", 512))
        .isInstanceOf(FileNotFoundException.class);
    assertThatThrownBy(() -> store.createDataFile(path + "/child"))
        .isInstanceOf(FileNotFoundException.class);
    WritableFile file = writeLogFile(path, 512);
    assertThatThrownBy(() -> writeLogFile(path, 512))
        .isInstanceOf(FileAlreadyExistsException.class);
    file.close();
    assertThatThrownBy(() -> store.createDataFile(path))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  @Test
  void renamesOnlyToAFreeName() throws IOException {
    store.createDirectories(path);
    store.createDirectories(directory + "/taken");

    assertThatThrownBy(() -> store.rename(path, directory + "/taken"))
        .isInstanceOf(FileAlreadyExistsException.class);
    store.rename(path, directory + "/free");
    assertThat(store.listDirectory(directory))
        .map(FileEntry::name)
        .containsExactly("free", "taken");
  }

  @Test
  void deletesATree() throws IOException {
    writeLogFile(path, 512).close();
    store.delete(directory);

    assertThat(store.exists(path)).isFalse();
    assertThat(store.exists(directory)).isFalse();
  }

  @Test
  void showsAllSyncedBytesOfAnOpenFileButListsAStaleLength() throws IOException {
    WritableFile file = writeLogFile(path, 512);
    file.write(createBytes(1024), 0, 1024);
    file.sync();

    assertThat(store.isFileClosed(path)).isFalse();
    assertThat(store.listDirectory(directory)).map(FileEntry::length).containsExactly(512L);
    assertThat(readFile(path)).hasSize(1536).endsWith(createBytes(1024));
    file.close();
  }

  @Test
  void stopsAWriterByAFenceOnAnyOneReplicaAndNotByARename() throws IOException {
    for (int replicaIndex = 0; replicaIndex < 3; replicaIndex++) {
      String renamedPath = path + replicaIndex;
      WritableFile file = writeLogFile(path, 512);
      store.rename(path, renamedPath);
      file.write(createBytes(1024), 0, 1024);
      file.sync();
      List<LogReplica> replicas = store.listLogReplicas(renamedPath);
      assertThat(replicas)
          .map(LogReplica::getNodeName)
          .containsExactlyInAnyOrderElementsOf(file.getPipelineNodes());

      assertThat(replicas.get(replicaIndex).fenceReplica())
          .isEqualTo(new ReplicaReport(1536, OptionalLong.of(1536)));
      assertThatThrownBy(
              () -> {
                file.write(createBytes(512), 0, 512);
                file.sync();
              })
          .isInstanceOf(IOException.class);
      assertThatThrownBy(file::sync).isInstanceOf(IOException.class);
      file.abort();

      assertThat(replicas.get(replicaIndex).fenceReplica().notedLength()).hasValue(1536);
      assertThat(store.isFileClosed(renamedPath)).isFalse();
      assertThat(readBytes(store.openFilePrefix(renamedPath, 1536))).endsWith(createBytes(1024));
      for (LogReplica replica : replicas) {
        assertThat(readBytes(replica.openReplica(1536))).endsWith(createBytes(1024));
      }
    }
  }

  @Test
  void listsNoReplicaBeforeTheFirstSync() throws IOException {
    WritableFile file = store.createLogFile(path, MAX_LENGTH, Set.of());
    file.write(createBytes(512 << 10), 0, 512 << 10);
    assertThat(store.listLogReplicas(path)).isEmpty();

    file.sync();
    assertThat(store.listLogReplicas(path)).hasSize(3);
    assertThatThrownBy(() -> readBytes(store.openFilePrefix(path, MAX_LENGTH)))
        .isInstanceOf(IOException.class);
    file.close();
    assertThatThrownBy(() -> store.listLogReplicas(path + "2"))
        .isInstanceOf(FileNotFoundException.class);
  }

  @Test
  void countsTheReplicasOfEveryClosedOrSyncedFile() throws IOException {
    store.createDirectories(directory + "/nested");
    writeLogFile(directory + "/nested/closed", 512).close();
    waitForThreeReplicas(directory + "/nested/closed");
    WritableFile open = writeLogFile(directory + "/open", 512);
    store.createDataFile(directory + "/empty").close();
    WritableFile unsynced = store.createLogFile(directory + "/unsynced", 512, Set.of());

    List<ReplicaCount> counts = new ArrayList<>();
    store.countReplicas(directory, counts::add);
    store.countReplicas(directory + "/missing", counts::add);
    assertThat(counts)
        .containsExactlyInAnyOrder(
            new ReplicaCount(directory + "/nested/closed", /* isClosed= */ true, 3),
            new ReplicaCount(directory + "/empty", /* isClosed= */ true, 3),
            new ReplicaCount(directory + "/open", /* isClosed= */ false, 3));
    open.close();
    unsynced.close();
  }

  @Test
  void reportsTheLengthOfAClosedFileAsNoted() throws IOException {
    writeLogFile(path, 1024).close();

    assertThat(store.listLogReplicas(path).get(0).fenceReplica())
        .isEqualTo(new ReplicaReport(1024, OptionalLong.of(1024)));
    assertThat(readBytes(store.openFilePrefix(path, 512)))
        .isEqualTo(Arrays.copyOf(createBytes(1024), 512));
  }

  @Test
  void readsAFileWithoutABlockAsEmpty() throws IOException {
    WritableFile file = store.createLogFile(path, MAX_LENGTH, Set.of());

    assertThat(readFile(path)).isEmpty();
    file.abort();
  }

  @Test
  void placesALogFileAwayFromAvoidedNodes() throws IOException {
    WritableFile first = writeLogFile(path, 512);
    Set<String> firstNodes = first.getPipelineNodes();
    first.close();
    assertThat(firstNodes).hasSize(3);

    // A free node is passed over while it answers slowly.
    Set<String> nodes = firstNodes;
    for (int attemptCount = 0; nodes.equals(firstNodes); attemptCount++) {
      assertThat(attemptCount).isLessThan(100);
      WritableFile second = store.createLogFile(path + attemptCount, MAX_LENGTH, firstNodes);
      second.write(createBytes(512), 0, 512);
      second.close();
      nodes = second.getPipelineNodes();
      getEnvironment().sleep(Duration.ofMillis(200));
    }
    assertThat(nodes).hasSize(3);
  }

  @Test
  void refusesBytesBeyondTheMaximumLength() throws IOException {
    WritableFile file = writeLogFile(path, (int) MAX_LENGTH);

    assertThatThrownBy(() -> file.write(new byte[1], 0, 1)).isInstanceOf(IOException.class);
    file.abort();
  }

  private WritableFile writeLogFile(String filePath, int length) throws IOException {
    WritableFile file = store.createLogFile(filePath, MAX_LENGTH, Set.of());
    file.write(createBytes(length), 0, length);
    file.sync();
    return file;
  }

  private byte[] readFile(String filePath) throws IOException {
    return readBytes(store.openFile(filePath));
  }

  private static byte[] readBytes(ReadableFile file) throws IOException {
    try (file) {
      byte[] bytes = new byte[(int) file.getLength()];
      file.readFully(0, bytes, 0, bytes.length);
      return bytes;
    }
  }

  /** DataNodes report a finished replica to the NameNode asynchronously. */
  private void waitForThreeReplicas(String filePath) throws IOException {
    for (int pollCount = 0; store.getReplicaHosts(filePath).size() < 3; pollCount++) {
      assertThat(pollCount).isLessThan(3000);
      getEnvironment().sleep(Duration.ofMillis(20));
    }
  }
}
