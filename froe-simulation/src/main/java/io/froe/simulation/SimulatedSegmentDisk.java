package io.froe.simulation;

import io.froe.logservice.replica.SegmentDisk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * A directory of files with a write cache. A power loss undoes any subset of the unflushed sectors,
 * and may undo the unflushed sizes and names. Confined to the simulation.
 */
public final class SimulatedSegmentDisk implements SegmentDisk {
  private static final int SECTOR_LENGTH = 512;

  /** Blocks a caller for the time of a disk access. */
  public interface Latency {
    void awaitAccess(boolean isFlush);
  }

  private final Latency latency;
  private Map<String, CachedFile> filesByName = new TreeMap<>();
  private Map<String, CachedFile> durableFilesByName = new TreeMap<>();
  private long freeBytes = 1L << 50;
  private long reservedBytes;

  public SimulatedSegmentDisk(Latency latency) {
    this.latency = latency;
  }

  public void cutPower(SplittableRandom random) {
    if (!filesByName.equals(durableFilesByName) && random.nextBoolean()) {
      filesByName = new TreeMap<>(durableFilesByName);
    }
    flushDirectory();
    filesByName.values().forEach(file -> file.dropCache(random));
  }

  public void truncateFile(String name, long size) throws IOException {
    CachedFile file = getFile(name);
    file.size = Math.min(file.size, size);
    file.bytes = Arrays.copyOf(file.bytes, (int) Math.min(file.bytes.length, size));
    file.markDurable();
  }

  /** Makes the bytes from {@code position} on durable zeros, as in an earlier image of the disk. */
  public void eraseFrom(String name, int position) throws IOException {
    CachedFile file = getFile(name);
    file.bytes = Arrays.copyOf(file.bytes, Math.min(file.bytes.length, position));
    file.markDurable();
  }

  /** Changes one durable bit. */
  public void flipBit(String name, int position) throws IOException {
    CachedFile file = getFile(name);
    file.bytes = Arrays.copyOf(file.bytes, Math.max(file.bytes.length, position + 1));
    file.bytes[position] ^= 0x10;
  }

  /** Fails the file's reads from the device, while the page cache stays intact. */
  public void damageSector(String name) throws IOException {
    getFile(name).hasBadSector = true;
  }

  /** Fails every later read of the files that exist now, as EIO does. */
  public void failExistingFileReads() {
    filesByName.values().forEach(file -> file.isUnreadable = true);
  }

  /** Reverts {@link #failExistingFileReads}. */
  public void restoreFileReads() {
    filesByName.values().forEach(file -> file.isUnreadable = false);
  }

  @Override
  public void readUncached(String name, long position, byte[] bytes, int length)
      throws IOException {
    if (getFile(name).hasBadSector) {
      throw new IOException("file=" + name + " has a bad sector");
    }
    getFile(name).readFully(position, bytes, length);
  }

  public void setFreeBytes(long byteCount) {
    freeBytes = byteCount;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(filesByName.keySet());
  }

  @Override
  public void createFile(String name) {
    filesByName.put(name, new CachedFile());
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return getFile(name);
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    filesByName.put(newName, getFile(name));
    filesByName.remove(name);
  }

  @Override
  public void deleteFile(String name) {
    filesByName.remove(name);
  }

  @Override
  public void flushDirectory() {
    durableFilesByName = new TreeMap<>(filesByName);
  }

  @Override
  public long getAvailableBytes() {
    return freeBytes - reservedBytes;
  }

  /** As on a DataNode, the catalog may use what other replicas have reserved. */
  @Override
  public long getCatalogBytes() {
    return freeBytes;
  }

  @Override
  public void reserveSpace(long byteCount) {
    reservedBytes += byteCount;
  }

  @Override
  public void releaseSpace(long byteCount) {
    reservedBytes -= byteCount;
  }

  private CachedFile getFile(String name) throws NoSuchFileException {
    CachedFile file = filesByName.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  private final class CachedFile implements DiskFile {
    private final Map<Integer, byte[]> durableSectorsByPosition = new TreeMap<>();

    /** Zeros follow, up to the size. */
    private byte[] bytes = new byte[0];

    private long size;
    private long durableSize;
    private boolean hasBadSector;
    private boolean isUnreadable;

    @Override
    public long getSize() {
      return size;
    }

    @Override
    public void extendTo(long newSize) {
      size = newSize;
    }

    @Override
    public void writeFully(long position, byte[] source, int length) {
      size = Math.max(size, position + length);
      int start = (int) position;
      int end = start + length;
      while (end > Math.max(start, bytes.length) && source[end - start - 1] == 0) {
        end--;
      }
      if (end == start) {
        return;
      }
      if (end > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
      }
      for (int sector = start - start % SECTOR_LENGTH; sector < end; sector += SECTOR_LENGTH) {
        durableSectorsByPosition.computeIfAbsent(
            sector, first -> Arrays.copyOfRange(bytes, first, first + SECTOR_LENGTH));
      }
      System.arraycopy(source, 0, bytes, start, end - start);
    }

    @Override
    public void readFully(long position, byte[] target, int length) throws IOException {
      latency.awaitAccess(/* isFlush= */ false);
      if (isUnreadable) {
        throw new IOException("injected read error at position=" + position);
      }
      if (position + length > size) {
        throw new EOFException("the file ends at size=" + size);
      }
      Arrays.fill(target, 0, length, (byte) 0);
      if (position < bytes.length) {
        System.arraycopy(
            bytes, (int) position, target, 0, Math.min(length, bytes.length - (int) position));
      }
    }

    @Override
    public void flush() {
      latency.awaitAccess(/* isFlush= */ true);
      markDurable();
    }

    @Override
    public void close() {}

    void markDurable() {
      durableSectorsByPosition.clear();
      durableSize = size;
    }

    void dropCache(SplittableRandom random) {
      durableSectorsByPosition.forEach(
          (position, sector) -> {
            if (random.nextInt(4) > 0) {
              System.arraycopy(
                  sector, 0, bytes, position, Math.min(SECTOR_LENGTH, bytes.length - position));
            }
          });
      size = durableSize;
      markDurable();
    }
  }
}
