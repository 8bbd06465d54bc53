package io.froe.coordinator.catalog;

import static io.froe.coordinator.catalog.CatalogFixture.createTableRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.admin.v2.Type;
import com.google.protobuf.ByteString;
import com.google.protobuf.Duration;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.GcRuleChange;
import io.froe.protocol.TableDescriptor;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class TableDecisionsTest {
  private final CatalogFixture fixture = new CatalogFixture();
  private final Catalog catalog = fixture.catalog;
  private final CatalogTable table = fixture.createTable(createTableRequest("t"));

  @Test
  void sortsInitialSplitsAndDropsRepeats() {
    CreateTableRequest.Builder request = createTableRequest("u");
    for (String key : List.of("m", "", "é", "c", "m")) {
      request.addInitialSplitsBuilder().setKey(ByteString.copyFromUtf8(key));
    }

    assertThat(fixture.createTable(request).getRanges())
        .map(range -> range.getStartKey().toStringUtf8())
        .containsExactly("", "c", "m", "é");
  }

  @Test
  void rejectsInvalidCreations() {
    assertRejected(
        createTableRequest("t"), "ALREADY_EXISTS: table=projects/p/instances/i/tables/t");
    assertRejected(createTableRequest("a/b"), "INVALID_ARGUMENT: table_id='a/b'");
    assertRejected(createTableRequest("u").setParent("p"), "INVALID_ARGUMENT: parent='p'");
    CreateTableRequest.Builder longKey = createTableRequest("u");
    longKey.addInitialSplitsBuilder().setKey(ByteString.copyFrom(new byte[4097]));
    assertRejected(longKey, "INVALID_ARGUMENT: a split key has 4097 bytes");
    assertRejected(createWithFamily("a b", ColumnFamily.newBuilder()), "INVALID_ARGUMENT: family=");
    assertRejected(createWithFamily("f", createFamily(0)), "INVALID_ARGUMENT: max_num_versions=0");
    GcRule.Builder shortAge = GcRule.newBuilder().setMaxAge(Duration.newBuilder().setNanos(999));
    GcRule.Builder union =
        GcRule.newBuilder().setUnion(GcRule.Union.newBuilder().addRules(shortAge));
    assertRejected(
        createWithFamily("f", ColumnFamily.newBuilder().setGcRule(union)),
        "INVALID_ARGUMENT: max_age of family=f");
    Type.Builder bytes = Type.newBuilder().setBytesType(Type.Bytes.getDefaultInstance());
    assertRejected(
        createWithFamily("f", ColumnFamily.newBuilder().setValueType(bytes)), "UNIMPLEMENTED");
  }

  @Test
  void rejectsGcRuleThatProtobufCouldNotParseInRoutes() throws IOException {
    GcRule.Builder rule = GcRule.newBuilder().setMaxAge(Duration.newBuilder().setSeconds(1));
    for (int depth = 0; depth < 48; depth++) {
      rule = GcRule.newBuilder().setUnion(GcRule.Union.newBuilder().addRules(rule));
    }
    ModifyColumnFamiliesRequest.Builder request = ModifyColumnFamiliesRequest.newBuilder();
    request.addModificationsBuilder().setId("g").getCreateBuilder().setGcRule(rule);
    Modification received =
        ModifyColumnFamiliesRequest.parseFrom(request.build().toByteString()).getModifications(0);

    assertThatThrownBy(() -> modifyFamilies(received.toBuilder()))
        .hasMessageStartingWith("INVALID_ARGUMENT: the gc_rule of family=g is nested deeper");
  }

  @Test
  void rejectsAggregateThatIsNotBigEndian() {
    ColumnFamily.Builder family = ColumnFamily.newBuilder();
    family
        .getValueTypeBuilder()
        .getAggregateTypeBuilder()
        .setSum(Type.Aggregate.Sum.getDefaultInstance())
        .getInputTypeBuilder()
        .getInt64TypeBuilder()
        .getEncodingBuilder()
        .setOrderedCodeBytes(Type.Int64.Encoding.OrderedCodeBytes.getDefaultInstance());

    assertRejected(createWithFamily("f", family), "UNIMPLEMENTED: the value_type of family=f");
  }

  @Test
  void resolvesLastNamePartOnlyWhenUnambiguous() {
    assertThat(TableDecisions.resolveTable(catalog, "t")).isSameAs(table);

    fixture.createTable(createTableRequest("t").setParent("projects/q/instances/i"));

    assertThatThrownBy(() -> TableDecisions.resolveTable(catalog, "t"))
        .hasMessageContaining("ambiguous");
    assertThatThrownBy(() -> TableDecisions.resolveTable(catalog, "u"))
        .hasMessageStartingWith("NOT_FOUND");
  }

  @Test
  void neverReusesIdOfDroppedFamily() {
    modifyFamilies(Modification.newBuilder().setId("f").setDrop(true));

    TableDescriptor changed =
        modifyFamilies(Modification.newBuilder().setId("f").setCreate(createFamily(1)));

    assertThat(changed.getFamiliesList()).map(FamilyDescriptor::getId).containsExactly(2);
    assertThat(changed.getSchemaVersion()).isEqualTo(3);
  }

  @Test
  void recordsNetChangeOfGcRuleWithTheNextEpoch() {
    fixture.assignRange(1, fixture.addServer());
    Modification.Builder update = Modification.newBuilder().setId("f");
    modifyFamilies(update.clone().setUpdate(createFamily(5)), update.setUpdate(createFamily(2)));

    FamilyDescriptor family = modifyFamilies(update).getFamilies(0);

    assertThat(family.getGcRule().getMaxNumVersions()).isEqualTo(2);
    assertThat(family.getGcRuleChangesList())
        .containsExactly(
            GcRuleChange.newBuilder()
                .setPreviousRule(GcRule.getDefaultInstance())
                .setSchemaVersion(2)
                .setFirstEpoch(2)
                .build());
  }

  @Test
  void appliesNoModificationIfOneIsInvalid() {
    TableDescriptor before = table.getDescriptor();
    Modification.Builder drop = Modification.newBuilder().setId("f").setDrop(true);

    assertThatThrownBy(() -> modifyFamilies(drop, drop)).hasMessageStartingWith("NOT_FOUND");
    assertThat(table.getDescriptor()).isEqualTo(before);
  }

  @Test
  void protectsFamiliesFromDeletion() {
    fixture.applyRecord(
        CatalogRecord.newBuilder()
            .setTableChanged(table.getDescriptor().toBuilder().setDeletionProtection(true)));

    assertThatThrownBy(() -> modifyFamilies(Modification.newBuilder().setId("f").setDrop(true)))
        .hasMessageContaining("has deletion protection");
  }

  private TableDescriptor modifyFamilies(Modification.Builder... modifications) {
    TableDescriptor changed =
        TableDecisions.decideModification(
            catalog,
            table,
            Stream.of(modifications).map(Modification.Builder::build).toList(),
            () -> 7);
    fixture.applyRecord(CatalogRecord.newBuilder().setTableChanged(changed));
    return changed;
  }

  private static ColumnFamily.Builder createFamily(int maxVersionCount) {
    return ColumnFamily.newBuilder()
        .setGcRule(GcRule.newBuilder().setMaxNumVersions(maxVersionCount));
  }

  private static CreateTableRequest.Builder createWithFamily(
      String name, ColumnFamily.Builder family) {
    CreateTableRequest.Builder request = createTableRequest("u");
    request.getTableBuilder().putColumnFamilies(name, family.build());
    return request;
  }

  private void assertRejected(CreateTableRequest.Builder request, String expectedPrefix) {
    assertThatThrownBy(() -> fixture.createTable(request)).hasMessageStartingWith(expectedPrefix);
  }
}
