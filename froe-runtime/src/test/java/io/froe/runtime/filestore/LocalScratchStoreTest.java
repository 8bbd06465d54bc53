package io.froe.runtime.filestore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalScratchStoreTest {
  @TempDir Path directory;

  @Test
  void deletesItsOwnFilesAndThoseOfAnEarlierProcess() throws IOException {
    Path otherFile = Files.createFile(directory.resolve("notes.txt"));
    ScratchStore.ScratchFile abandoned = new LocalScratchStore(directory).createFile();

    ScratchStore store = new LocalScratchStore(directory);
    assertThat(directory.toFile().listFiles()).containsExactly(otherFile.toFile());
    ScratchStore.ScratchFile file = store.createFile();
    file.append(new byte[] {1, 2, 3}, 0, 3);
    file.writeBack();
    byte[] content = new byte[2];
    file.readFully(1, content, 0, 2);
    file.delete();
    abandoned.delete();

    assertThat(content).containsExactly(2, 3);
    assertThat(directory.toFile().listFiles()).containsExactly(otherFile.toFile());
  }
}
