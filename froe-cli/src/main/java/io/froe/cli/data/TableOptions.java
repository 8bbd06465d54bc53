package io.froe.cli.data;

import io.froe.cli.command.ConnectionOptions;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The first parameter of a data command, and the cluster that holds that table. */
public final class TableOptions {
  @Parameters(index = "0", paramLabel = "TABLE", description = TableConnection.TABLE_DESCRIPTION)
  private String name = "";

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  public TableConnection openTable() throws IOException {
    return TableConnection.openTable(connection, name);
  }
}
