import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Copies a Kafka topic whose records hold InfluxDB line protocol into a metrics table.
 *
 * <p>An offset is committed only after its record is in Froe or, if Froe rejects it, in the topic
 * {@code TOPIC.rejected}. That topic gets only the offset of a record that is too large for it. A
 * restart repeats the records since the last commit, which adds no sample if every line has a
 * timestamp.
 */
public final class KafkaFeed {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final URI writeUrl;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final KafkaProducer<byte[], byte[]> producer;

  private KafkaFeed(String brokers, String topic, URI writeUrl) {
    this.writeUrl = writeUrl;
    consumer =
        new KafkaConsumer<>(
            Map.ofEntries(
                Map.entry("bootstrap.servers", brokers),
                Map.entry("group.id", "froe-" + topic),
                Map.entry("enable.auto.commit", false),
                Map.entry("auto.offset.reset", "earliest"),
                Map.entry("isolation.level", "read_committed"),
                Map.entry("session.timeout.ms", 10_000),
                Map.entry("max.poll.records", 5000)),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    consumer.subscribe(List.of(topic));
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", brokers, "acks", "all", "linger.ms", 0),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 3) {
      System.err.println("usage: KafkaFeed BROKERS TOPIC http://HOST:PORT/write?db=TABLE");
      System.exit(2);
    }
    KafkaFeed feed = new KafkaFeed(arguments[0], arguments[1], URI.create(arguments[2]));
    while (true) {
      feed.copyBatch();
    }
  }

  private void copyBatch() throws InterruptedException {
    ConsumerRecords<byte[], byte[]> batch = consumer.poll(Duration.ofSeconds(1));
    if (batch.isEmpty()) {
      return;
    }
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    batch.forEach(records::add);
    records.removeIf(record -> record.value() == null);
    try {
      writeRecords(records);
      consumer.commitSync();
      System.out.println("committed recordCount=" + records.size());
    } catch (IOException | ExecutionException e) {
      System.out.println("repeating a batch after: " + e);
      // Polling again, unlike a retry loop, keeps this consumer in its group during a long outage.
      batch
          .partitions()
          .forEach(partition -> consumer.seek(partition, batch.records(partition).get(0).offset()));
      Thread.sleep(RETRY_DELAY.toMillis());
    } catch (CommitFailedException | RebalanceInProgressException | RetriableException e) {
      System.out.println("a written batch is not committed: " + e);
    }
  }

  /** Halves a request that is invalid or too large, until it has found the records that are. */
  private void writeRecords(List<ConsumerRecord<byte[], byte[]>> records)
      throws IOException, ExecutionException, InterruptedException {
    HttpResponse<String> response = postRecords(records);
    if (response.statusCode() == 204) {
      return;
    }
    if (response.statusCode() != 400 && response.statusCode() != 413) {
      throw new IOException("status=" + response.statusCode() + " " + response.body());
    }
    if (records.size() == 1) {
      saveRejectedRecord(records.get(0), response.body());
    } else if (records.size() > 1) {
      writeRecords(records.subList(0, records.size() / 2));
      writeRecords(records.subList(records.size() / 2, records.size()));
    }
  }

  private HttpResponse<String> postRecords(List<ConsumerRecord<byte[], byte[]>> records)
      throws IOException, InterruptedException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      body.writeBytes(record.value());
      body.write('\n');
    }
    return httpClient.send(
        HttpRequest.newBuilder(writeUrl)
            .timeout(REQUEST_TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private void saveRejectedRecord(ConsumerRecord<byte[], byte[]> record, String cause)
      throws ExecutionException, InterruptedException {
    String topic = record.topic() + ".rejected";
    String source = "partition=" + record.partition() + " offset=" + record.offset();
    try {
      sendRejection(new ProducerRecord<>(topic, record.key(), record.value()), source, cause);
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof RecordTooLargeException)) {
        throw e;
      }
      // A repeat would fail too, and block the partition. The source topic still has the record.
      sendRejection(new ProducerRecord<>(topic, new byte[0]), source, cause);
    }
    System.out.printf("rejected %s: %s%n", source, cause);
  }

  private void sendRejection(ProducerRecord<byte[], byte[]> rejection, String source, String cause)
      throws ExecutionException, InterruptedException {
    rejection.headers().add("froe-source", source.getBytes(UTF_8));
    rejection.headers().add("froe-error", cause.getBytes(UTF_8));
    producer.send(rejection).get();
  }
}
