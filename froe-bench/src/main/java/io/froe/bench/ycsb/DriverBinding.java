package io.froe.bench.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.froe.bench.driver.TableDriver;
import io.froe.bench.driver.TableDriver.FieldRow;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.Status;

/**
 * A blocking YCSB binding over a {@link TableDriver}. A failed request throws. Thread-safe.
 *
 * <p>The first 4 bytes of each value become a checksum of the key, the field name and the other
 * bytes, and every read verifies all its fields. That shows a missing, damaged or misplaced value,
 * but not a stale one.
 */
final class DriverBinding extends DB {
  private final TableDriver driver;
  private final LongAdder wrongAnswerCount = new LongAdder();

  DriverBinding(TableDriver driver) {
    this.driver = driver;
  }

  long getWrongAnswerCount() {
    return wrongAnswerCount.sum();
  }

  @Override
  public Status read(
      String table, String key, Set<String> fields, Map<String, ByteIterator> result) {
    byte[] keyBytes = key.getBytes(UTF_8);
    RecordChecker checker = new RecordChecker(keyBytes, () -> result);
    driver.readRecord(keyBytes, checker).join();
    return checkAnswer(checker.isCorrect(/* recordLimit= */ 1));
  }

  @Override
  @SuppressWarnings({"JdkObsolete", "NonApiType"}) // The signature is YCSB's.
  public Status scan(
      String table,
      String startKey,
      int recordLimit,
      Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    byte[] keyBytes = startKey.getBytes(UTF_8);
    RecordChecker checker =
        new RecordChecker(
            keyBytes,
            () -> {
              HashMap<String, ByteIterator> values = new HashMap<>();
              result.add(values);
              return values;
            });
    driver.scanRecords(keyBytes, recordLimit, checker).join();
    return checkAnswer(checker.isCorrect(recordLimit));
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    byte[] keyBytes = key.getBytes(UTF_8);
    Map<String, byte[]> fields = new HashMap<>();
    values.forEach(
        (name, iterator) -> {
          byte[] value = iterator.toArray();
          ByteBuffer.wrap(value).putInt(computeChecksum(keyBytes, name, value));
          fields.put(name, value);
        });
    driver.writeRecord(new FieldRow(keyBytes, fields)).join();
    return Status.OK;
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    return update(table, key, values);
  }

  /** No core workload deletes. */
  @Override
  public Status delete(String table, String key) {
    return Status.NOT_IMPLEMENTED;
  }

  /**
   * Copies records to YCSB's maps, and checks that they ascend from the requested key and have all
   * their fields, each with a valid checksum.
   */
  private static final class RecordChecker implements TableDriver.FieldConsumer {
    private final Supplier<Map<String, ByteIterator>> addRecord;
    private byte[] recordKey;
    private Map<String, ByteIterator> fields = Map.of();
    private int recordCount;
    private boolean isCorrect = true;

    RecordChecker(byte[] firstKey, Supplier<Map<String, ByteIterator>> addRecord) {
      recordKey = firstKey;
      this.addRecord = addRecord;
    }

    @Override
    public void acceptField(byte[] key, String name, byte[] value) {
      if (key != recordKey || recordCount == 0) {
        int order = Arrays.compareUnsigned(recordKey, key);
        isCorrect &= recordCount == 0 ? order == 0 : order < 0 && hasAllFields();
        recordKey = key;
        fields = addRecord.get();
        recordCount++;
      }
      isCorrect &=
          value.length >= Integer.BYTES
              && ByteBuffer.wrap(value).getInt() == computeChecksum(key, name, value);
      fields.put(name, new ByteArrayByteIterator(value));
    }

    boolean isCorrect(int recordLimit) {
      return isCorrect && hasAllFields() && recordCount <= recordLimit;
    }

    private boolean hasAllFields() {
      return fields.size() == CoreWorkloads.FIELD_COUNT;
    }
  }

  private static int computeChecksum(byte[] key, String fieldName, byte[] value) {
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    checksum.update(value, Integer.BYTES, value.length - Integer.BYTES);
    return (int) checksum.getValue() ^ fieldName.hashCode();
  }

  private Status checkAnswer(boolean isCorrect) {
    if (!isCorrect) {
      wrongAnswerCount.increment();
    }
    return isCorrect ? Status.OK : Status.UNEXPECTED_STATE;
  }
}
