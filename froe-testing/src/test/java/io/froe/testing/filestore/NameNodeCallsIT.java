package io.froe.testing.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.cli.cluster.Node;
import io.froe.hdfs.client.BackgroundCalls;
import io.froe.hdfs.client.DataFileOpens;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import io.froe.testing.filestore.RecordingRpcProxy.Call;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The NameNode calls of the most frequent operations, and of those that a recovery waits for. */
@Tag("full")
class NameNodeCallsIT {
  private static final Set<String> PERIODIC_METHODS =
      Set.of("getDatanodeReport", "getServerDefaults", "renewLease");

  private static HdfsFixture hdfs;
  private RecordingRpcProxy proxy;
  private HdfsFileStore store;

  @BeforeAll
  static void startHdfs(@TempDir Path directory) throws IOException {
    hdfs = new HdfsFixture(directory, 3, /* isHighlyAvailable= */ false);
    hdfs.store.createDirectories("/");
  }

  @AfterAll
  static void stopHdfs() throws IOException {
    hdfs.close();
  }

  @BeforeEach
  void connectStore() throws IOException {
    Node nameNode = hdfs.cluster.getNode("namenode-0");
    proxy = new RecordingRpcProxy(nameNode.host(), nameNode.port());
    store =
        HdfsFileStore.connect(
            hdfs.settings
                .withValue(HdfsSettings.NAMENODES, proxy.getEndpoint())
                // A timeout would add a retry.
                .withValues(Map.of("hdfs.ipc.client.rpc-timeout.ms", "120000")));
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
    proxy.close();
  }

  @Test
  void writesADataFileWithThreeBackgroundCalls() throws IOException {
    writeAndClose(store.createDataFile("/flushed"));

    List<Call> calls = takeCalls();
    assertThat(calls).extracting(Call::method).containsExactly("create", "addBlock", "complete");
    assertThat(calls)
        .extracting(Call::callerContext)
        .containsOnly(BackgroundCalls.CONTEXT.getContext());
    assertClosedWithContent("/flushed");
  }

  @Test
  void marksTheOpensOfDataFilesOnly() throws IOException {
    String dataPath = StorePaths.getDataFile(/* incarnation= */ 1, /* fileNumber= */ 1);
    hdfs.store.createDirectories(StorePaths.getDataDirectory(/* incarnation= */ 1));
    writeAndClose(hdfs.store.createDataFile(dataPath));
    writeAndClose(hdfs.store.createCatalogFile("/snapshot"));

    store.openSelfCheckedFile(dataPath).close();
    store.openFile(dataPath).close();
    store.openFile("/snapshot").close();

    Call markedCall = new Call("getBatchedListing", DataFileOpens.CONTEXT.getContext());
    assertThat(takeCalls())
        .containsExactly(markedCall, markedCall, new Call("getBlockLocations", ""));
  }

  @Test
  void opensAHundredDataFilesWithOneCall() throws IOException {
    hdfs.store.createDirectories(StorePaths.getDataDirectory(/* incarnation= */ 2));
    List<String> paths =
        IntStream.range(0, 102).mapToObj(number -> StorePaths.getDataFile(2, number)).toList();
    String missingPath = paths.get(0);
    String openPath = paths.get(1);
    WritableFile openFile = hdfs.store.createDataFile(openPath);
    for (String path : paths.subList(2, paths.size())) {
      WritableFile file = hdfs.store.createDataFile(path);
      file.write(path.getBytes(UTF_8), 0, path.length());
      file.close();
    }

    Map<String, ReadableFile> filesByPath = store.openDataFiles(paths);

    assertThat(filesByPath).hasSize(100).doesNotContainKeys(missingPath, openPath);
    for (Map.Entry<String, ReadableFile> entry : filesByPath.entrySet()) {
      byte[] content = new byte[(int) entry.getValue().getLength()];
      entry.getValue().readFully(0, content, 0, content.length);
      entry.getValue().close();
      assertThat(content).asString(UTF_8).isEqualTo(entry.getKey());
    }
    assertThat(takeCalls())
        .extracting(Call::method)
        .containsExactly("getBatchedListing", "getBatchedListing");

    assertThatThrownBy(() -> store.openFile(missingPath)).isInstanceOf(FileNotFoundException.class);
    assertThat(takeCalls())
        .extracting(Call::method)
        .containsExactly("getBatchedListing", "getBlockLocations");
    openFile.close();
  }

  @Test
  void opensDataFilesWithALowerListingLimit(@TempDir Path directory) throws IOException {
    try (HdfsFixture other =
        new HdfsFixture(
            directory,
            3,
            /* isHighlyAvailable= */ false,
            Map.of("hdfs.dfs.batched.ls.limit", "2"))) {
      other.store.createDirectories(StorePaths.getDataDirectory(/* incarnation= */ 1));
      List<String> paths =
          IntStream.range(0, 3).mapToObj(number -> StorePaths.getDataFile(1, number)).toList();
      for (String path : paths) {
        writeAndClose(other.store.createDataFile(path));
      }

      Map<String, ReadableFile> filesByPath = other.store.openDataFiles(paths);

      for (String path : paths) {
        (filesByPath.containsKey(path) ? filesByPath.get(path) : other.store.openFile(path))
            .close();
      }
    }
  }

  /** The marker of a segment is such a file. */
  @Test
  void writesAnUnsyncedLogFileWithThreeForegroundCalls() throws IOException {
    writeAndClose(store.createLogFile("/marker", 512, Set.of()));

    List<Call> calls = takeCalls();
    assertThat(calls).extracting(Call::method).containsExactly("create", "addBlock", "complete");
    assertThat(calls).extracting(Call::callerContext).containsOnly("");
    assertClosedWithContent("/marker");
  }

  @Test
  void logsTheLengthAndThePipelineAtTheFirstSyncOfAnOpenLogFile() throws IOException {
    WritableFile file = store.createLogFile("/open", 1024, Set.of());
    file.write(new byte[512], 0, 512);
    file.sync();

    assertThat(takeCalls())
        .extracting(Call::method)
        .containsExactly("create", "addBlock", "fsync", "setXAttr");
    file.close();
  }

  @Test
  void confirmsARetriedClose() throws IOException {
    proxy.interruptNextCall("complete");

    writeAndClose(store.createDataFile("/retried"));

    assertThat(takeCalls())
        .extracting(Call::method)
        .containsExactly("create", "addBlock", "complete", "setTimes", "isFileClosed");
    assertClosedWithContent("/retried");
  }

  @Test
  void confirmsOnlyARetriedRename() throws IOException {
    hdfs.store.createDirectories("/first");

    store.rename("/first", "/second");
    assertThat(takeCalls()).containsExactly(new Call("rename2", ""));

    proxy.interruptNextCall("rename2");
    store.rename("/second", "/third");
    assertThat(takeCalls())
        .extracting(Call::method)
        .containsExactly("rename2", "rename2", "setTimes");
  }

  private static void writeAndClose(WritableFile file) throws IOException {
    file.write(new byte[512], 0, 512);
    file.close();
  }

  private static void assertClosedWithContent(String path) throws IOException {
    assertThat(hdfs.store.isFileClosed(path)).isTrue();
    assertThat(hdfs.store.listDirectory("/"))
        .anyMatch(entry -> path.equals("/" + entry.name()) && entry.length() == 512);
  }

  /** Counts one {@code complete}, which HDFS repeats until a DataNode has reported the block. */
  private List<Call> takeCalls() {
    List<Call> calls = new ArrayList<>();
    for (Call call : proxy.takeCalls()) {
      if (!PERIODIC_METHODS.contains(call.method())
          && !(call.method().equals("complete") && calls.contains(call))) {
        calls.add(call);
      }
    }
    return calls;
  }
}
