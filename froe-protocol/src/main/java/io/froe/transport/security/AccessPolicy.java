package io.froe.transport.security;

import static io.froe.transport.security.AccessRole.ADMIN;
import static io.froe.transport.security.AccessRole.ANONYMOUS;
import static io.froe.transport.security.AccessRole.NODE;
import static io.froe.transport.security.AccessRole.READ;
import static io.froe.transport.security.AccessRole.WRITE;

import io.grpc.MethodDescriptor;
import java.util.Objects;

/** The role that each call needs. A service that is not listed is internal. */
final class AccessPolicy {
  private AccessPolicy() {}

  static AccessRole getRequiredRole(MethodDescriptor<?, ?> method) {
    String name = Objects.toString(method.getBareMethodName());
    return switch (Objects.toString(method.getServiceName())) {
      case "grpc.health.v1.Health" -> ANONYMOUS;
      case "grpc.reflection.v1.ServerReflection",
          "grpc.reflection.v1alpha.ServerReflection",
          "froe.RoutingService" ->
          READ;
      case "google.bigtable.v2.Bigtable", "froe.DirectService" ->
          switch (name) {
            case "ReadRows",
                "SampleRowKeys",
                "PingAndWarm",
                "GetClientConfiguration",
                "ReadPage",
                "ReadPages",
                "AwaitRange" ->
                READ;
            case "DropRows" -> ADMIN;
            default -> WRITE;
          };
      case "google.bigtable.admin.v2.BigtableTableAdmin",
          "google.bigtable.admin.v2.BigtableInstanceAdmin",
          "google.longrunning.Operations",
          "froe.VerdictService",
          "froe.AdminService" ->
          name.startsWith("Get") || name.startsWith("List") ? READ : ADMIN;
      default -> NODE;
    };
  }
}
