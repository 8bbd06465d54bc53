<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.froe</groupId>
    <artifactId>froe</artifactId>
    <version>0.2.0-SNAPSHOT</version>
  </parent>
  <artifactId>froe-rpc-server</artifactId>
  <description>The gRPC server of a node, with its limits and access control.</description>

  <dependencies>
    <dependency>
      <groupId>io.froe</groupId>
      <artifactId>froe-rpc-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.squareup.okhttp3</groupId>
      <artifactId>okhttp-tls</artifactId>
      <version>4.12.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
