package io.froe.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.PingAndWarmRequest;
import com.google.bigtable.v2.PingAndWarmResponse;
import io.froe.runtime.Settings;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GrpcTransportTest {
  private final GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS);

  @AfterEach
  void closeTransport() {
    transport.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "%", "€", "😀"})
  void deliversStatusWhoseDescriptionExceedsTheMetadataLimit(String character) throws IOException {
    Status status = receiveStatus("table=" + character.repeat(9000) + " does not exist");

    assertThat(status.getCode()).as("%s", status).isEqualTo(Status.Code.NOT_FOUND);
    assertThat(status.getDescription())
        .startsWith("table=" + character)
        .endsWith(character + " does not exist");
  }

  @Test
  void keepsDescriptionThatFits() throws IOException {
    String description = "a".repeat(5000) + "\n€";

    assertThat(receiveStatus(description).getDescription()).isEqualTo(description);
  }

  @Test
  void refusesToListenAtHostThatNoChannelAccepts() {
    // Like a name with an underscore, this resolves and is not the host of a URI.
    assertThatIOException()
        .isThrownBy(() -> transport.listen("127.1:0", List.of()))
        .withMessageContaining("host=127.1");
  }

  private Status receiveStatus(String description) throws IOException {
    String endpoint = TestEndpoints.reserveEndpoint();
    BigtableGrpc.BigtableImplBase service =
        new BigtableGrpc.BigtableImplBase() {
          @Override
          public void pingAndWarm(
              PingAndWarmRequest request, StreamObserver<PingAndWarmResponse> observer) {
            observer.onError(Status.NOT_FOUND.withDescription(description).asException());
          }
        };
    transport.listen(endpoint, List.of(service.bindService()));
    return UnaryCalls.startCall(
            transport.getChannel(endpoint),
            BigtableGrpc.getPingAndWarmMethod(),
            PingAndWarmRequest.getDefaultInstance(),
            transport.createDeadline(Duration.ofSeconds(30)))
        .handle((response, failure) -> Status.fromThrowable(failure))
        .join();
  }
}
