import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc.BigtableTableAdminImplBase;
import com.google.bigtable.admin.v2.GetTableRequest;
import com.google.bigtable.admin.v2.Table;
import io.froe.client.FroeClient;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Fails if Maven selects library versions that the client's classes cannot run with. */
final class ClientDependencyTest {
  @Test
  void receivesNoServerCode() {
    assertNull(ClassLoader.getSystemResource("io/froe/rpc/server"));
  }

  @Test
  void callsServer() throws Exception {
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .addService(
                new BigtableTableAdminImplBase() {
                  @Override
                  public void getTable(GetTableRequest request, StreamObserver<Table> observer) {
                    observer.onNext(Table.newBuilder().setName(request.getName()).build());
                    observer.onCompleted();
                  }
                })
            .build()
            .start();
    try (FroeClient client = FroeClient.create(List.of("127.0.0.1:" + server.getPort()))) {
      assertEquals("t", client.getTable("t").get().getName());
    } finally {
      server.shutdownNow();
    }
  }
}
