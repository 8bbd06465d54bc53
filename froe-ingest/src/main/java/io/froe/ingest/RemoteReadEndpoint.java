package io.froe.ingest;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.math.LongMath;
import io.froe.ingest.format.ReadResponseEncoder;
import io.froe.metrics.LabelMatcher;
import io.froe.metrics.MetricReader;
import io.froe.metrics.Selector;
import io.froe.metrics.Series;
import io.froe.protocol.prometheus.Matcher;
import io.froe.protocol.prometheus.Query;
import io.froe.protocol.prometheus.ReadRequest;
import io.froe.rpc.server.http.HttpFailure;
import io.froe.rpc.server.http.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.xerial.snappy.Snappy;

/** Prometheus's remote read, with the response type of plain samples. */
final class RemoteReadEndpoint {

  private RemoteReadEndpoint() {}

  static Response readSamples(CollectorRequest request) throws IOException {
    ReadRequest.Builder message = ReadRequest.newBuilder();
    request.parseMessage(request.body.decodeContent("snappy"), message);
    if (message.getAcceptedResponseTypesCount() > 0
        && !message.getAcceptedResponseTypesList().contains(ReadRequest.ResponseType.SAMPLES)) {
      throw new HttpFailure(HTTP_BAD_REQUEST, "only the response type SAMPLES is supported");
    }
    List<Selector> selectors =
        message.getQueriesList().stream()
            .map(query -> convertQuery(query, request.memory))
            .toList();
    try (MetricReader reader = request.openReader()) {
      List<List<Series>> results = new ArrayList<>();
      for (Selector selector : selectors) {
        results.add(reader.readSamples(selector));
      }
      ReadResponseEncoder encoder = new ReadResponseEncoder(results);
      long length = encoder.computeLength();
      // The message, the compressor's buffer, and the copy of its used part.
      request.reserveResponseBytes(reader, 7 * length / 2);
      return Response.createBinary(
              HTTP_OK,
              Protocol.PROTOBUF_TYPE,
              Snappy.compress(encoder.encodeResponse(Math.toIntExact(length))))
          .withHeader("Content-Encoding", "snappy");
    }
  }

  private static Selector convertQuery(Query query, RequestMemory memory) {
    List<LabelMatcher> matchers = new ArrayList<>();
    for (Matcher message : query.getMatchersList()) {
      LabelMatcher matcher = convertMatcher(message);
      memory.reserveBytes(matcher.getMemoryBytes());
      matchers.add(matcher);
    }
    return new Selector(
        matchers,
        MILLISECONDS.toMicros(query.getStartMillis()),
        LongMath.saturatedAdd(MILLISECONDS.toMicros(query.getEndMillis()), 999));
  }

  private static LabelMatcher convertMatcher(Matcher matcher) {
    LabelMatcher.Operator type =
        switch (matcher.getType()) {
          case EQUAL -> LabelMatcher.Operator.EQUAL;
          case NOT_EQUAL -> LabelMatcher.Operator.NOT_EQUAL;
          case REGEX -> LabelMatcher.Operator.REGEX;
          case NOT_REGEX -> LabelMatcher.Operator.NOT_REGEX;
          case UNRECOGNIZED ->
              throw new HttpFailure(
                  HTTP_BAD_REQUEST, "a matcher has the unknown type=" + matcher.getTypeValue());
        };
    try {
      return new LabelMatcher(matcher.getName(), type, matcher.getValue());
    } catch (IllegalArgumentException e) {
      throw new HttpFailure(HTTP_BAD_REQUEST, "invalid matcher: " + e.getMessage());
    }
  }
}
