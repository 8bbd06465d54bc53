package io.froe.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.admin.v2.Table.TimestampGranularity;
import com.google.bigtable.v2.Mutation;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.status.FroeException;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.TableDescriptor;
import io.froe.storage.edit.ApiLimits;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;

/** Turns cells into the mutations that store them, and rejects those that the table would. */
public final class CellWriter {
  private final ImmutableMap<String, FamilyDescriptor> familiesByName;
  private final long timestampStep;
  private final long defaultTimestamp;

  public CellWriter(TableDescriptor table) {
    familiesByName = Maps.uniqueIndex(table.getFamiliesList(), FamilyDescriptor::getName);
    timestampStep = table.getGranularity() == TimestampGranularity.MICROS ? 1 : 1000;
    defaultTimestamp = System.currentTimeMillis() * 1000;
  }

  public Set<String> getFamilyNames() {
    return familiesByName.keySet();
  }

  /** Returns the table's granularity, in microseconds. */
  public long getTimestampStep() {
    return timestampStep;
  }

  /** Returns the time of this object's creation, in microseconds. */
  public long getDefaultTimestamp() {
    return defaultTimestamp;
  }

  /** Returns the mutations, or throws an {@link IllegalArgumentException} that names the cause. */
  public List<Mutation> buildMutations(
      String familyName, ByteString qualifier, long timestamp, ByteString value) {
    FamilyDescriptor family = familiesByName.get(familyName);
    checkArgument(
        family != null, "the table has no family '%s', only %s", familyName, getFamilyNames());
    checkArgument(
        timestamp >= 0 && timestamp % timestampStep == 0,
        "timestamp=%s is not a non-negative multiple of %s microseconds",
        timestamp,
        timestampStep);
    checkSize("qualifier", qualifier, ApiLimits.MAX_QUALIFIER_BYTES);
    checkSize("value", value, ApiLimits.MAX_VALUE_BYTES);
    Mutation.Builder write = Mutation.newBuilder();
    if (!family.getValueType().hasAggregateType()) {
      write
          .getSetCellBuilder()
          .setFamilyName(familyName)
          .setColumnQualifier(qualifier)
          .setTimestampMicros(timestamp)
          .setValue(value);
      return List.of(write.build());
    }
    // An aggregate cell is set by deleting it and adding the value.
    checkArgument(
        value.size() == Long.BYTES,
        "a value of the aggregate family '%s' has %s bytes, expected 8 in big-endian order",
        familyName,
        value.size());
    Mutation.Builder delete = Mutation.newBuilder();
    delete
        .getDeleteFromColumnBuilder()
        .setFamilyName(familyName)
        .setColumnQualifier(qualifier)
        .getTimeRangeBuilder()
        .setStartTimestampMicros(timestamp)
        .setEndTimestampMicros(timestamp + timestampStep);
    Mutation.AddToCell.Builder add = write.getAddToCellBuilder().setFamilyName(familyName);
    add.getColumnQualifierBuilder().setRawValue(qualifier);
    add.getTimestampBuilder().setRawTimestampMicros(timestamp);
    add.getInputBuilder().setIntValue(value.asReadOnlyByteBuffer().getLong());
    return List.of(delete.build(), write.build());
  }

  /**
   * Returns whether {@code value} is printable text in an aggregate family. A stored integer of
   * realistic size starts with a control character.
   */
  public boolean isAggregateText(String familyName, ByteString value) {
    FamilyDescriptor family = familiesByName.get(familyName);
    return family != null
        && family.getValueType().hasAggregateType()
        && CharMatcher.javaIsoControl().indexIn(value.toStringUtf8()) != 0;
  }

  /**
   * Returns the value for text that a person or a logger wrote. Aggregate text is a decimal number.
   */
  public ByteString parseValue(String familyName, ByteString text) {
    if (!isAggregateText(familyName, text)) {
      return text;
    }
    Long number = Longs.tryParse(text.toStringUtf8().strip());
    checkArgument(
        number != null,
        "a value of the aggregate family '%s' is '%s', expected a 64-bit decimal integer",
        familyName,
        Ascii.truncate(text.toStringUtf8(), 40, "..."));
    return ByteString.copyFrom(Longs.toByteArray(number));
  }

  /** Throws the error for an argument that names a missing family. */
  static void checkFamilyArgument(Set<String> familyNames, String name) {
    if (!familyNames.contains(name)) {
      throw new UncheckedIOException(
          new FroeException(
              Code.NOT_FOUND,
              "the table has no family '%s', only %s".formatted(name, familyNames)));
    }
  }

  public static void checkSize(String name, ByteString bytes, int limit) {
    checkArgument(
        bytes.size() <= limit, "the %s has %s bytes; the limit is %s", name, bytes.size(), limit);
  }
}
