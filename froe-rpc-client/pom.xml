<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.froe</groupId>
    <artifactId>froe</artifactId>
    <version>0.2.0-SNAPSHOT</version>
  </parent>
  <artifactId>froe-rpc-client</artifactId>
  <description>The gRPC channels of applications and nodes.</description>

  <dependencies>
    <dependency>
      <groupId>io.froe</groupId>
      <artifactId>froe-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-netty-shaded</artifactId>
    </dependency>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-util</artifactId>
    </dependency>
  </dependencies>
</project>
