package io.froe.storage.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.froe.storage.token.TokenTable.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenTableTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100, 1000})
  void givesSameAnswersForAnyOrderAndPartition(int meanGap) throws IOException {
    Random random = new Random(meanGap);
    List<WriteToken> tokens = new ArrayList<>();
    Set<Long> appliedNumbers = new HashSet<>();
    long number = 0;
    long watermark = 0;
    for (int index = 0; index < 200; index++) {
      number += 1 + random.nextInt(2 * meanGap);
      watermark = Math.max(watermark, number - random.nextInt(50 * meanGap, 100 * meanGap));
      tokens.add(createToken(1, number, watermark, 100));
      appliedNumbers.add(number);
    }
    Collections.shuffle(tokens, random);
    TokenTable source = new TokenTable();
    List<ByteString> files = new ArrayList<>();
    for (WriteToken token : tokens) {
      addToken(source, token, ByteString.copyFromUtf8("result" + token.requestNumber()));
      if (random.nextInt(20) == 0) {
        files.add(source.takeChanges().toByteString());
      }
    }
    TokenTable merged = source.takeChanges();
    Collections.shuffle(files, random);
    for (ByteString file : files) {
      merged.mergeFrom(TokenTable.parseFrom(file));
    }

    for (long probe = 0; probe <= number + 64; probe++) {
      WriteToken token = createToken(1, probe, 0, 100);
      Status unsettledStatus = appliedNumbers.contains(probe) ? Status.APPLIED : Status.NEW;
      Status expected = probe < watermark ? Status.SETTLED : unsettledStatus;
      assertThat(merged.getStatus(token)).isSameAs(expected).isSameAs(source.getStatus(token));
      if (expected == Status.APPLIED) {
        assertThat(merged.getResult(token).toStringUtf8()).isEqualTo("result" + probe);
      }
    }
  }

  @Test
  void acceptsOlderExternalTokensAfterForgettingAnIdleClient() throws IOException {
    TokenTable table = new TokenTable();
    WriteToken clientToken = createToken(1, 5, 5, 400);
    addToken(table, clientToken, ByteString.EMPTY);
    table.expireIdleClients(420);
    TokenTable saved = TokenTable.parseFrom(table.takeChanges().toByteString());

    assertThat(saved.getStatus(clientToken)).isEqualTo(Status.EXPIRED);
    assertThat(saved.getStatus(createExternalToken(100))).isEqualTo(Status.NEW);
  }

  @Test
  void appliesTheHorizonOfVersionOneToAllTokens() throws IOException {
    TokenTable table = TokenTable.parseFrom(ByteString.fromHex("01640000"));

    assertThat(table.getStatus(createExternalToken(99))).isEqualTo(Status.EXPIRED);
    assertThat(table.getStatus(createExternalToken(100))).isEqualTo(Status.NEW);
  }

  @Test
  void readsTheDeletesOfVersionTwoAndAssumesThatItLacksDigests() throws IOException {
    // No horizon and no token; bucket 1500 has a delete at second 100.
    TokenTable table =
        TokenTable.parseFrom(
            ByteString.fromHex("020000000001" + "dc05000000000000" + "00".repeat(8) + "64000000"));

    assertThat(table.getRecentDeletes().mayContainRow(new byte[] {1})).isTrue();
    assertThat(table.getRecentWrites().mayContain(1, /* ignoresTimestamps= */ false)).isTrue();
    table.expireTokens(101);
    assertThat(table.toByteString()).isEmpty();
  }

  @Test
  void keepsEachDigestOnceThroughFlushesAndMerges() throws IOException {
    TokenTable table = new TokenTable();
    long[] digests = new Random(1).longs(40_000).toArray();
    for (int index = 0; index < digests.length; index++) {
      table.getRecentWrites().addDigest(digests[index], 100);
      if (index % 19_900 == 0) {
        table.mergeFrom(TokenTable.parseFrom(table.takeChanges().toByteString()));
      }
    }

    RecentWrites writes = table.getRecentWrites();
    assertThat(Arrays.stream(digests))
        .allMatch(digest -> writes.mayContain(digest, /* ignoresTimestamps= */ false))
        .allMatch(digest -> writes.mayContain(digest ^ 2, /* ignoresTimestamps= */ true))
        .noneMatch(digest -> writes.mayContain(digest ^ 2, /* ignoresTimestamps= */ false));
    assertThat(table.getMemoryBytes()).isLessThan(9L * digests.length);
    table.expireTokens(101);
    assertThat(table.getMemoryBytes()).isZero();
  }

  private static WriteToken createExternalToken(long createdSeconds) {
    return WriteToken.fromExternal(ByteString.EMPTY, ByteString.EMPTY, createdSeconds * 1_000_000);
  }

  @Test
  void growsWithRequestsInFlightAndNotWithWrites() {
    TokenTable table = new TokenTable();
    for (long number = 1000; number < 1_000_000; number += 200) {
      addToken(table, createToken(1, number, number - 1000, 100), ByteString.copyFromUtf8("x"));
    }
    assertThat(table.getMemoryBytes()).isLessThan(2000);
  }

  @Test
  void keepsExternalTokensCompactlyThroughFlushesAndExpiry() throws IOException {
    TokenTable source = new TokenTable();
    TokenTable merged = new TokenTable();
    List<WriteToken> tokens = new ArrayList<>();
    for (int index = 0; index < 20_000; index++) {
      ByteString bytes = ByteString.copyFromUtf8("token" + index);
      tokens.add(WriteToken.fromExternal(bytes, bytes, 1_000_000L * index));
      assertThat(source.getStatus(tokens.get(index))).isSameAs(Status.NEW);
      addToken(source, tokens.get(index), ByteString.EMPTY);
      if (index % 5000 == 4999) {
        merged.mergeFrom(TokenTable.parseFrom(source.takeChanges().toByteString()));
      }
    }
    merged.expireTokens(5000);

    assertThat(merged.getMemoryBytes()).isLessThan(54L * 15_000);
    assertThat(tokens.subList(0, 5000))
        .allMatch(token -> merged.getStatus(token) == Status.EXPIRED);
    assertThat(tokens.subList(5000, 20_000))
        .allMatch(token -> merged.getStatus(token) == Status.APPLIED);
    merged.expireTokens(20_000);
    assertThat(merged.getMemoryBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rejectsOnlyTokensAsOldAsThoseItForgot(int watermark) throws IOException {
    TokenTable table = new TokenTable();
    addToken(table, createToken(1, 5, watermark, 100), ByteString.EMPTY);
    addToken(table, createToken(2, 5, watermark, 300), ByteString.EMPTY);
    table.expireTokens(200);
    TokenTable saved = TokenTable.parseFrom(table.takeChanges().toByteString());

    assertThat(saved.getStatus(createToken(1, 5, 0, 100))).isEqualTo(Status.EXPIRED);
    assertThat(saved.getStatus(createToken(1, 6, 0, 101))).isEqualTo(Status.NEW);
    assertThat(saved.getStatus(createToken(2, 5, 0, 300))).isEqualTo(Status.APPLIED);
    assertThat(table.takeChanges().toByteString()).isEmpty();
  }

  @Test
  void scopesExternalTokenToItsRow() {
    ByteString opaque = ByteString.copyFromUtf8("12345678");
    TokenTable table = new TokenTable();
    addToken(
        table, WriteToken.fromExternal(opaque, ByteString.copyFromUtf8("a"), 1), ByteString.EMPTY);

    assertThat(table.getStatus(WriteToken.fromExternal(opaque, ByteString.copyFromUtf8("a"), 2)))
        .isEqualTo(Status.APPLIED);
    assertThat(table.getStatus(WriteToken.fromExternal(opaque, ByteString.copyFromUtf8("b"), 1)))
        .isEqualTo(Status.NEW);
  }

  @Test
  void refusesUnknownVersionAndTruncatedTable() {
    TokenTable table = new TokenTable();
    addToken(table, createToken(1, 5, 0, 100), ByteString.EMPTY);
    ByteString bytes = table.toByteString();

    assertThatThrownBy(() -> TokenTable.parseFrom(bytes.substring(0, bytes.size() - 1)))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> TokenTable.parseFrom(ByteString.copyFrom(new byte[] {9})))
        .hasMessageContaining("version=9");
  }

  private static WriteToken createToken(long clientId, long number, long watermark, long seconds) {
    return new WriteToken(clientId, number, watermark, seconds * 1_000_000, 0);
  }

  private static void addToken(TokenTable table, WriteToken token, ByteString result) {
    table.addRequest(
        token.clientId(),
        token.requestNumber(),
        token.watermark(),
        token.getCreatedSeconds(),
        result);
  }
}
