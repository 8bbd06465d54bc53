package io.froe.hdfs.datanode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.runtime.Settings;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.hdfs.DFSClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a DataNode from rejoining with an old disk image. The stale replica of an open log file
 * would otherwise pass for an intact one after a reboot.
 *
 * <p>Each data directory has a counter that grows while the DataNode runs. Invariant: a value is
 * fsynced on the disk before the NameNode stores it, so a disk whose value is below the NameNode's
 * has been rolled back. Such a DataNode sets its replicas of open files aside and takes a new
 * identity, so that the NameNode no longer counts on its replicas.
 */
public final class DiskRollbackGuard {
  private static final Logger logger = LoggerFactory.getLogger(DiskRollbackGuard.class);

  /** Outside {@link HdfsSettings#ROOT}, because several clusters may share one HDFS. */
  private static final String COUNTER_DIRECTORY = "/froe-disk-counters";

  /** Has one empty file for each address of the disk. The suffix is the version of the format. */
  public static final String ADDRESS_DIRECTORY_NAME = "froe-addresses-1";

  /** Has one empty file for each DataNode UUID that the repair of a rollback has replaced. */
  public static final String FORMER_IDENTITY_DIRECTORY_NAME = "froe-former-identities-1";

  /**
   * Present under the disk's original id once it has had two addresses, which an old image of it
   * does not show.
   */
  private static final String MOVED_ATTRIBUTE = "user.moved-1";

  /** The address from which the counter was last published. */
  private static final String ADDRESS_ATTRIBUTE = "user.address-1";

  /** The {@link DiskFingerprint} with which the counter was last published. */
  private static final String FINGERPRINT_ATTRIBUTE = "user.fingerprint-1";

  /** The id that the disk took in the repair of a rollback, which an older image does not show. */
  private static final String SUCCESSOR_ATTRIBUTE = "user.successor-1";

  /** A successor's {@code UUID@ADDRESS}. One attribute, so that both change atomically. */
  private static final String IDENTITY_ATTRIBUTE = "user.identity-1";

  private static final Pattern IDENTITY_PATTERN = Pattern.compile("([0-9a-f-]{36})@(.+)");
  private static final String COUNTER_ATTRIBUTE = "user.counter";
  private static final Duration READ_RETRY_DELAY = Duration.ofSeconds(1);

  private final DFSClient client;
  private final DataNodeDisk disk;
  private final byte[] address;
  private final byte[] fingerprint;
  private boolean isFailing;
  private boolean isAddressPublished;
  private boolean isMovePublished;
  private boolean isSuccessionPublished;

  private DiskRollbackGuard(DFSClient client, DataNodeDisk disk, String address, InetAddress host)
      throws IOException {
    fingerprint = DiskFingerprint.computeFingerprint(Path.of("/"), disk.getDirectory(), host);
    this.client = client;
    this.address = address.getBytes(UTF_8);
    this.disk = disk;
  }

  /**
   * Checks and repairs {@code dataDirectories}, records {@code address} in them, then advances
   * their counters for the life of the process. Blocks until the active NameNode answers. The
   * DataNode must start afterwards.
   */
  public static void protectDirectories(
      Settings settings, List<Path> dataDirectories, String address, InetAddress host)
      throws IOException {
    Configuration configuration = HdfsDefaults.createClientConfiguration(settings);
    DFSClient client = new DFSClient(FileSystem.getDefaultUri(configuration), configuration);
    List<DiskRollbackGuard> guards = new ArrayList<>();
    for (Path directory : dataDirectories) {
      guards.add(
          new DiskRollbackGuard(
              client,
              DataNodeDisk.openDirectory(Files.createDirectories(directory)),
              address,
              host));
    }
    for (DiskRollbackGuard guard : guards) {
      guard.repairIfRolledBack(guards);
      guard.recordAddress();
    }
    ScheduledExecutorService timer =
        Executors.newScheduledThreadPool(
            guards.size(),
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("froe-disk-%d").build());
    long intervalNanos = settings.get(HdfsSettings.DISK_COUNTER_INTERVAL).toNanos();
    for (DiskRollbackGuard guard : guards) {
      timer.scheduleWithFixedDelay(guard::advanceCounter, 0, intervalNanos, NANOSECONDS);
    }
  }

  /** The counter is corrected last, so a crash in between repeats the repair. */
  private void repairIfRolledBack(List<DiskRollbackGuard> allGuards) throws IOException {
    Map<String, byte[]> attributes = readAttributes(disk.getId());
    // Another fingerprint is a move, also at the same address: the source may still exist.
    if (!disk.hasSeveralAddresses()
        && (!hasOwnFingerprint(attributes)
            || readAttributes(disk.getOriginalId()).containsKey(MOVED_ATTRIBUTE))) {
      disk.addUnknownAddress();
    }
    byte[] value = attributes.get(COUNTER_ATTRIBUTE);
    long publishedCounter = value == null ? 0 : Longs.fromByteArray(value);
    if (disk.getCounter() >= publishedCounter) {
      return;
    }
    logger.warn(
        "dataDirectory={} has been rolled back: counter={}, publishedCounter={}. Its replicas of"
            + " open files move to rolled-back-*, and this DataNode rejoins with a new identity",
        disk.getDirectory(),
        disk.getCounter(),
        publishedCounter);
    disk.quarantineOpenReplicas();
    String dataNodeUuid = UUID.randomUUID().toString();
    // At another address, or on another disk, this may be a clone whose source has the replicas.
    boolean isInPlace =
        Arrays.equals(attributes.getOrDefault(ADDRESS_ATTRIBUTE, address), address)
            && allGuards.stream()
                .allMatch(guard -> guard.hasOwnFingerprint(readAttributes(guard.disk.getId())));
    for (DiskRollbackGuard guard : allGuards) {
      guard.disk.replaceIdentity(dataNodeUuid, isInPlace);
    }
    Optional<String> predecessorId = isInPlace ? Optional.of(disk.getId()) : Optional.empty();
    // An image that was restored before is also an old image of each identity since then.
    while ((value = attributes.get(SUCCESSOR_ATTRIBUTE)) != null) {
      String successorId = new String(value, UTF_8);
      attributes = readAttributes(successorId);
      Optional<String> formerUuid = findIdentityAtOwnAddress(attributes);
      if (formerUuid.isPresent()) {
        disk.addFormerIdentity(formerUuid.get());
      }
      predecessorId = formerUuid.map(unused -> successorId);
    }
    disk.restartCounter(predecessorId);
  }

  /** A failure is no error, because a full disk must still serve its replicas. */
  private void recordAddress() {
    try {
      disk.addAddress(new String(address, UTF_8));
    } catch (IOException e) {
      logger.warn("Cannot record the address in dataDirectory={}", disk.getDirectory(), e);
    }
  }

  /** Earlier releases publish no fingerprint. */
  private boolean hasOwnFingerprint(Map<String, byte[]> attributes) {
    return Arrays.equals(attributes.getOrDefault(FINGERPRINT_ATTRIBUTE, fingerprint), fingerprint);
  }

  private Optional<String> findIdentityAtOwnAddress(Map<String, byte[]> attributes) {
    String identity = new String(attributes.getOrDefault(IDENTITY_ATTRIBUTE, new byte[0]), UTF_8);
    Matcher matcher = IDENTITY_PATTERN.matcher(identity);
    return matcher.matches()
            && matcher.group(2).equals(new String(address, UTF_8))
            && hasOwnFingerprint(attributes)
        ? Optional.of(matcher.group(1))
        : Optional.empty();
  }

  private void publishSuccession() throws IOException {
    Optional<String> predecessorId = disk.getPredecessorId();
    if (predecessorId.isEmpty()) {
      return;
    }
    Optional<String> dataNodeUuid = disk.readIdentity();
    if (dataNodeUuid.isPresent()) {
      String identity = dataNodeUuid.get() + "@" + new String(address, UTF_8);
      setAttribute(disk.getId(), IDENTITY_ATTRIBUTE, identity.getBytes(UTF_8));
      setAttribute(predecessorId.get(), SUCCESSOR_ATTRIBUTE, disk.getId().getBytes(UTF_8));
      isSuccessionPublished = true;
    }
  }

  private Map<String, byte[]> readAttributes(String diskId) {
    while (true) {
      try {
        return client.getXAttrs(getCounterPath(diskId));
      } catch (FileNotFoundException e) {
        return Map.of();
      } catch (IOException e) {
        logger.warn("Cannot check dataDirectory={} yet: {}", disk.getDirectory(), e.toString());
        Uninterruptibles.sleepUninterruptibly(READ_RETRY_DELAY);
      }
    }
  }

  /** The counter comes last, so an image that it exposes finds the move and the address too. */
  private void advanceCounter() {
    try {
      disk.advanceCounter();
      if (!isMovePublished && disk.hasSeveralAddresses()) {
        setAttribute(disk.getOriginalId(), MOVED_ATTRIBUTE, new byte[] {1});
        isMovePublished = true;
      }
      if (!isAddressPublished) {
        setAttribute(disk.getId(), ADDRESS_ATTRIBUTE, address);
        setAttribute(disk.getId(), FINGERPRINT_ATTRIBUTE, fingerprint);
        isAddressPublished = true;
      }
      if (!isSuccessionPublished) {
        publishSuccession();
      }
      setAttribute(disk.getId(), COUNTER_ATTRIBUTE, Longs.toByteArray(disk.getCounter()));
      isFailing = false;
    } catch (IOException | RuntimeException e) {
      if (!isFailing) {
        logger.warn("Cannot advance the counter of {}: {}", disk.getDirectory(), e.toString());
      }
      isFailing = true;
    }
  }

  /** Returns 0 if none is published. */
  static long readPublishedCounter(DFSClient client, String diskId) throws IOException {
    try {
      byte[] value = client.getXAttrs(getCounterPath(diskId)).get(COUNTER_ATTRIBUTE);
      return value == null ? 0 : Longs.fromByteArray(value);
    } catch (FileNotFoundException e) {
      return 0;
    }
  }

  private static String getCounterPath(String diskId) {
    return COUNTER_DIRECTORY + "/" + diskId;
  }

  private void setAttribute(String diskId, String name, byte[] value) throws IOException {
    String path = getCounterPath(diskId);
    EnumSet<XAttrSetFlag> flags = EnumSet.of(XAttrSetFlag.CREATE, XAttrSetFlag.REPLACE);
    try {
      client.setXAttr(path, name, value, flags);
    } catch (FileNotFoundException e) {
      client.mkdirs(path, /* permission= */ null, /* createParent= */ true);
      client.setXAttr(path, name, value, flags);
    }
  }
}
