package io.froe.cli.data;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.cli.admin.AdminClient;
import io.froe.cli.command.ConnectionOptions;
import io.froe.cli.command.TableName;
import io.froe.protocol.AdminServiceGrpc.AdminServiceBlockingStub;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The first parameter of a data command, and the cluster that holds that table. */
public final class TableOptions {
  /** Longer than the recovery of a server. */
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(90);

  @Parameters(index = "0", paramLabel = "TABLE", description = TableName.DESCRIPTION)
  private String name = "";

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @CanIgnoreReturnValue
  <T> T callAdmin(Function<AdminServiceBlockingStub, T> call) throws IOException {
    return AdminClient.callOnce(connection, ADMIN_TIMEOUT, call);
  }

  String getName() {
    return name;
  }

  public TableConnection openTable() throws IOException {
    return TableConnection.openTable(connection, name);
  }
}
